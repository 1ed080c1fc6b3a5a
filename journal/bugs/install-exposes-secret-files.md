# install.sh made keys world-readable

- **Found by** independent testing of the operator's tools.
- **How it showed.** Keys that were created in the unpacked release were copied to `/opt/weft` with mode 0644.
- **Cause.** The script copied its whole directory. An upgrade also deleted whatever was in `/opt/weft`.
- **Fix.** The archive lists its files, and only those are installed. Other entries at the top of `/opt/weft` move to a private directory.
- **Test.** `scripts/test-install.sh`, which `test-operations.sh` runs as root.
- **Cost.** None.
