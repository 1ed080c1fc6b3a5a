# A chat that reached nobody shows a green "Saved"

Found by independent testing of the web client. A message to a mistyped person or server, or to a new person across a split, had a green "Saved" and no warning.

The room has one server, so all its servers held the message, and only the People tab showed the invite's state. The room now has a banner while an invite of the user is undelivered.
"Saved" alone is no longer green; it also appeared while the number of servers was unknown.

Test: "a chat warns that its invite has reached nobody" in `web/test/client/direct-rooms.js`. No cost.
