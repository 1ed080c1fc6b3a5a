# Any local user could list a bridge's contacts

- **Found by** a review of release 0.4.0.
- **How it showed.** A search for digits returned the IDs and names of a bridge's users, without a shared room.
- **Cause.** Only the federation's user list omitted exclusive namespaces.
- **Fix.** The local search applies the same test. Members of shared and public rooms are still found.
- **Test.** `ApplicationServiceTest.userOfAServiceIsFoundOnlyThroughARoom`.
- **Cost.** A bridge's user who is in none of the searcher's rooms must be named by its ID.
