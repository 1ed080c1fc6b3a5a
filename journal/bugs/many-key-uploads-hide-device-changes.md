# Key uploads of many users hid all device changes of a server

- **Found by** a reading of the fix for one such user.
- **How it showed.** After 48 users had uploaded 21 MB of keys, other servers dropped the next record of another user.
- **Cause.** Each user had a fixed reserve, so the sum of the reserves could exceed the rate that other servers accept.
- **Fix.** A user publishes while having used less of that quota than remains of it. Usage decays exponentially, at the receivers' rate when the quota is full, so the origin stays within their limit and leaves some of it free.
- **Test.** `MailboxDelayTest.keyUploadsOfManyUsersDoNotHideTheRecordOfAnother`.
- **Cost.** None. The budget is in the heap, so a flood that continues after a restart of the origin can exceed the rate again.
