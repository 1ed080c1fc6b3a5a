# One user's to-device messages delayed everybody's room keys

- **Found by** the stress tester.
- **How it showed.** After a bot had sent 1,200 messages of 55 kB to one server, another user's room key took minutes.
- **Cause.** All senders shared one queue in the order of arrival.
- **Fix.** If a payload has waited for 10 s behind a much longer backlog, the queue is renumbered so that the senders take turns. A lower quota would not help on a thin link. Only receipts start that time, so nothing is renumbered in a split.
- **Test.** `UserShareTest.messagesOvertakeTheBacklogOfAnotherSender`.
- **Cost.** A renumbering rewrites a row for each waiting payload, and repeats the batches in flight.
