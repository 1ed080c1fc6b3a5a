# A dead disk after a key replacement deleted the old log

- **Found by** the tester of the operator's tools.
- **How it showed.** The disk died while the new key's log was uploaded over 512 kbit/s. Both replicas held the whole old log, but the server deleted it unread, with messages and files.
- **Cause.** The first start wrote "the old log is closed" into the new log. That row returned without the records that justified it.
- **Fix.** Only the disk knows that it has replaced a log. It writes the closure once the replicas hold the whole new log. After an earlier loss the old log is locked, and `weft key recover` opens it.
- **Test.** `ReplacedLogTest.wipeDuringTheUploadOfTheNewLogKeepsTheOldLog`.
- **Cost.** Such a loss needs the recovery key, and logins wait for it. If the new key is lost too, the command must run once for each log.
