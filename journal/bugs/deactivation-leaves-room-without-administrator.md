# A deactivation silently left a room without an administrator

- **Found by** a review of the operator's commands.
- **How it showed.** `weft user deactivate` removed the only member who could change a room's levels, and did not say so.
- **Cause.** The command read no room.
- **Fix.** The response and the command name each such room that has other members.
- **Test.** `DeactivationTest.deactivationOfTheLastAdministratorNamesTheRoom`.
- **Cost.** The warning follows the deactivation, because no room should delay the end of a user's access.
