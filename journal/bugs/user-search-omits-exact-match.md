# The user directory omitted the exact match, and had no avatars (CLIENT-27, CLIENT-37)

- **Found by** the newcomer tester.
- **How it showed.** Twelve IDs such as `abdali` displaced the user named Ali.
- **Cause.** The search kept the lowest IDs.
- **Fix.** It keeps the best ranks: exact, whole words, starts of words, others. A result has the avatar of the profile or member event that matched.
- **Test.** `UserSearchResultTest`.
- **Cost.** A member who is already a result is examined again in each room.
