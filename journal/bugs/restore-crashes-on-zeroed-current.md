# A zeroed CURRENT crashed the restore

- **Found by** independent testing of the operator's tools.
- **How it showed.** `restore`, `verify` and the server ended with `InvalidPathException`.
- **Cause.** The file's content was used as a path, and the restore caught only two exception types.
- **Fix.** The name is validated. Any failure to read the replaced data becomes a warning.
- **Test.** `RestoreAccessTest.warnsIfTheReplacedDataLacksAChange`.
- **Cost.** None.
