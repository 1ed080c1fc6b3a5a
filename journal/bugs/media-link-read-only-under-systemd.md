# Under systemd, a link from `media` to another disk made uploads fail

- **Found by** the tester of the operator's tools.
- **How it showed.** The guide proposes that link. Each upload then got 500.
- **Cause.** `ProtectSystem=strict` mounts everything but `/var/lib/weft` read-only.
- **Fix.** The unit has `ProtectSystem=full`. `ReadWritePaths` would need an edit for each operator's mount point.
- **Test.** `scripts/test-systemd.sh` moves the data directory to `/srv`. It needs systemd-nspawn, so CI does not run it, and that step has not been run.
- **Cost.** Outside `/usr`, `/boot`, `/etc` and home directories, only file permissions limit what the user `weft` can write.
