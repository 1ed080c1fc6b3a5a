# A pending invite kept an erased topic after the inviter had left

Found by independent testing of the operator's tools. Only the inviter's server updated an invite, and a departed or dead one learns of no erasure.

The erased event's origin, or the first member if that has left, now sends an `InviteRedaction` for other servers' invites. It can only remove text, and needs the invite's ID, as a withdrawal does.
An `InviteUpdate` from a third server was rejected as the means, because earlier releases treat it as malformed.

Test: `EraseCommandTest.aRedactedTopicLeavesAPendingInviteOfADepartedInviter`. Cost: one new message, sent once for each such invite and erasure. An invitee's server of an earlier release keeps the text.
A server that declined an invite holds the history like one that has left, and keeps what is erased later.
