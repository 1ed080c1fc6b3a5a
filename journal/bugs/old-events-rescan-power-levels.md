# Each state event with old parents compared all power levels again

Found by independent testing of the ranked replay. After 2,000 edits of levels with 1,500 users, each display name change that cited only its own chain held the event loop for 0.7 s.

**Cause.** Every sweep listed the changes of every power levels event in the region by comparing two whole tables.

**Fix.** An event keeps a list of up to four changes. Longer lists are still computed in each sweep, and count as the sender's work.

**Test.** `RankedMergeTest.eventsWithOldParentsCompareNoTablesOfLevelsAgain`. **Cost.** The heap of that list for each such event that a resolution has read.
