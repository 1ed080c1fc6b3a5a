# An author who had left the replacement could not remove their own text from it

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** a tester of the core, on real servers.
- **How it showed.** A user set the topic, left the replacement, and redacted the topic in the old room. Its copy kept the text.
- **Cause.** `StateCopier.findRedaction` required a membership in the replacement, also of the original's author.
- **Fix.** The author's redaction is repeated unless a later room has kicked or banned the author. As in one room, a removed user cannot clear its settings; a moderator can redact the copy.
- **Test.** `UpgradeDepartedAuthorTest`.
