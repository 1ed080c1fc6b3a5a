# A restore set the key and the configuration aside

- **Found by** independent testing of the operator's tools.
- **How it showed.** With `data_directory = "."` the server could not start after a restore.
- **Cause.** The whole directory is renamed. Symbolic links were also resolved only in part.
- **Fix.** The restore refuses, and names the file to move. `backup` and `restore` resolve links, including those without a target.
- **Test.** `RestoreAccessTest.refusesToSetTheKeyAside` and `followsALinkWhoseTargetIsMissing`.
- **Cost.** Such a layout must be changed before a restore.
