# An edit gave a bridge a message from before its user's join

- **Found by** the tester of clients, on real servers.
- **How it showed.** With the history visibility `joined`, the author corrected a message after a bridged user had joined. The bridge got the whole text and the file, although that user's `/event` got 404.
- **Cause.** `EventSelector` accepted an event for a joined user or an alias without the rule for edits, which only `ReadAccess` had.
- **Fix.** A join or an alias must cover the original too. Otherwise `ReadAccess` decides.
- **Test.** `ApplicationServiceTest.serviceGetsAnEditOnlyIfItsUserMayReadTheOriginal`.
- **Cost.** The relation of each message with nested content is parsed for each service that follows its room.
