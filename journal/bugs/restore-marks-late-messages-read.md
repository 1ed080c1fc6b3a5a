# A restore marked late, unread mentions as read

- **Found by** the audit tester, on real servers.
- **How it showed.** Five mentions arrived after a receipt in arrival order. After a restore over intact data, `highlight_count` was 0.
- **Cause.** A salvaged receipt kept only its event, and was applied again as if it covered everything before that event in the history order.
- **Fix.** `StoreSalvage` stores the heads of the prefix of the log that the receipt covered. The import marks the longest prefix of the new log without another message.
  Read messages behind such a message needed [a further fix](read-message-is-unread-after-rebuild.md).
- **Test.** `DataLossParityTest.lateMentionStaysUnread`.
- **Cost.** One more pass over a room's rows, in a restore or a rebuild.
