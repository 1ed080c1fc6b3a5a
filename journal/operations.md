# Operating a server: systemd, ARM64 and a newcomer

## Problem

The unit and the ARM64 archive had never run, and the operations page had been followed only by its author and by a script. Each
check below was made by a model that had not written the page, in a container or a virtual machine.

## Under systemd

Debian 12 under `systemd-nspawn`, without a network. `scripts/test-systemd.sh` repeats it.

| Finding | Change |
|---|---|
| `systemctl start` succeeded without a configuration, and `weft user add` directly after it found no server | `Type=notify`. Java has no Unix datagram socket, so the server runs `systemd-notify` |
| `sudo weft restore` left a data directory that the service could not open. `verify` also wrote root's files into it | Root is refused in another user's directory |

A wrapper that changes to the user `weft` would have spared the refusal, but would lose access to the paths in its arguments, such as
a backup in root's home. Changing the owner afterwards leaves the same damage if the command is interrupted.

## ARM64

Debian 12 has only Java 17, so the runtime is Debian 13's. The emulated machine is slow: a command takes about 20 s.

| Attempt | Result |
|---|---|
| `qemu-aarch64-static` 7.2 | All native libraries load and a server starts. Its first dial fails, because the emulator lacks `IP_BIND_ADDRESS_NO_PORT` |
| `qemu-system-aarch64`, Cortex-A72, Debian's 6.12 kernel | `weft prepare` exceeded its timeout of 300 s, and said nothing about that. It is now 30 minutes, and named |
| `scripts/test-operations.sh ARCHIVE` in that machine, run 1 | Three servers federate; backup, restore and `verify` pass. The HTTPS step failed, and the script hid its error. I did not find the cause |
| Run 2, with errors shown | Everything passes, HTTPS with RSA and ECDSA included, up to the demo, for which my root file system lacked `setsid` |
| Run 3, with 8 virtual cores on a loaded host | The servers federate, but one handshake is abandoned and repeated, and the script fails on that warning |
| The demo alone, on the same | Its six servers do not start within the launcher's 120 s |
| Run 4, at 84a018f with 4 virtual cores | Everything passes up to the demo, whose six servers again do not start within 120 s |

One server alone took 30 to 50 s to start there. So the demo has not run on ARM64, and nothing ran on ARM64 hardware.

## Files as people save them

Each of eight files (`weft.toml`, the token, the request, and the five certificates and keys) was rewritten in 10 to 29 ways: line
endings, a byte order mark, trailing spaces, no-break spaces and so on. None was misread.

| Finding | Change |
|---|---|
| The HTTPS files were refused with trailing spaces, which the other PEM files allowed | One PEM reader for all. It also finds a key that is not the certificate's, which nothing had checked |
| A no-break space gave "Unknown token" | The error quotes the line, and names each character outside ASCII |

## A newcomer without root

A minimal Debian 12 with a JDK and Maven. The demo ran as the README says. Then came about 35 commands with plausible mistakes.

| Finding | Change |
|---|---|
| Without `pgrep`, a rebuild would delete the release of a running server | It reads `/proc` |
| Without `curl` or `jq`, `./weft test` would fail after a timeout | The stage is skipped, and names them |
| `mvn` with an older JDK said "Unrecognized option" | It now says that release 25 is not supported |
| `user reset-password` refused the user ID that `user list` prints | Accepted |
| `user add` stopped at a bad name, without saying which | It names each, and adds the others |
| `federation sign --replace` admitted a misspelled name as a new server | Refused |
| `backup` accepted a target inside the data directory | Refused |
| `restore` would replace a symbolic link to a larger disk with a directory | It restores at the link's target |
| A missing configuration or certificate gave only "no such file" | The error names the command that creates it |
| The web client could not change a generated password | It can |
| On a phone, the event graph showed its oldest events, and returned to them at each reload | It starts at the newest |

Repeated in a new clone of 84a018f, the demo, the page's three servers and the same mistakes gave no new finding, and the systemd
test passed. `web/test/demo.test.js` now follows the README's steps in a browser.
