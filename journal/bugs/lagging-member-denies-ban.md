# A member that lacked a ban reported it as lifted

Found by independent testing of the [ban query](removal-notice-outlasts-its-cause.md), which had begun to ask other members. One that had not yet received the ban answered from the join before it.

**Fix.** The query names the ban's event, and a server without that event gives no answer.

**Test.** `StatusTest.anotherMemberReportsAnUnbanAfterTheServerOfTheBanHasLeft`. **Cost.** About 55 bytes in a query.
