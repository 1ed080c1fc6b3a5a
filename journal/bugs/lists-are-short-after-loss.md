# Lists were short while no replica had answered

- **Found by** the tests of open bugs.
- **How it showed.** After a restore in a split, `/joined_rooms` omitted lost rooms. So did the lists of devices, pushers and tags, and a published room read as private.
- **Cause.** Only a returned row could show that something was missing.
- **Fix.** These get 503 while an old or empty disk awaits its replicas. A restore that kept the replaced data, and a repaired disk, still answer.
- **Test.** `IncompleteLogTest.roomListIsNotShortBeforeAnyReplicaHasAnswered`, `LossDifferentialTest`.
- **Cost.** An initial `/sync`, the whole set of push rules, a whole profile and `/publicRooms` stay partial, because clients need them to send in a split.
