# Deactivation, and logins on a full disk

A password reset ended a former colleague's logins, but left them in their rooms, where they kept their power and their server's right to read.

Writing all leaves inside the request was rejected: a crash, a full disk, a join in progress or a later heal would each leave a membership behind. The request stores
only a flag and deletes the logins. A sweep then writes the leaves, and every 5 s checks the rooms whose state has changed. Without deactivated users it reads no room.

On a real server, `POST /users/deactivate` for a user with 200 rooms answered in 7 ms, and the last leave was stored after 214 ms (one run, on a shared 32-core AMD EPYC).

Logins, logouts, resets and deactivations write a few hundred bytes each, and a user has at most 100 devices. They now use the 64 MiB reserve, where they were refused before.
`scripts/test-full-disk.sh` resets a password and logs in on a tmpfs that is below the reserve. A disk with no free block at all still refuses them.
