# An invitee could not join by the alias that the invite named

- **Found by** a test of bundles.
- **How it showed.** Without a link, a join by alias got 502, although the bundle held the room and the invite showed the alias.
- **Cause.** Without its server, an alias resolved only to a room that this server was in.
- **Fix.** A join then also tries the room of the user's invite, if that is from the alias's server and lists the alias. The room's history must confirm the alias, by the rule for joined rooms: an invite does not show who added it.
- **Upgraded rooms.** A tester found that the second invite of an upgrade disabled this. The join now fetches the rooms of up to four invites, and the old room confirms the alias for its replacement. An invitee of only the replacement still needs the room ID, because a copied alias is unconfirmed (`BundleCommandTest.inviteeOfOnlyTheReplacementJoinsByAliasWithoutALink`).
- **Test.** `BundleCommandTest.inviteeJoinsByAliasWithoutALink`.
- **Cost.** If no history is available, such a join fails only after its search for a source.
