# A mention by name was no highlight if 64 names shared its longest word (CLIENT-34)

- **Found by** the keys tester.
- **How it showed.** "Volunteer 64" got no highlight in a room of volunteers.
- **Cause.** The limit of 64 mentions applied to the users with that word, before their names were matched.
- **Fix.** The index holds the names, and returns only those that the text contains.
- **Test.** `SharedNameMentionTest`.
- **Cost.** The heap holds each local member's names.
