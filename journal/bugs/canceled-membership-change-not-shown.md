# The page does not show that a heal canceled a ban or a join

Found by independent testing of the web client. A canceled ban still read as done in the chat. A user whose invite was canceled lost the room and its draft without a word.

An event that loses in resolution stays in the history. The page now labels a ban, kick or seal if the current state differs from it and does not descend from it by `replaces_state`.
A dropped join arrives as a synthetic `leave` in the user's own name, which the page took for a voluntary one. Such a room now stays listed, with the cause and the draft.

Test: "a heal that cancels a ban and an invite …" in `web/test/client/membership.js`. Cost: one request for each removed user whose member event is not loaded.
A canceled event gets no label while a later change of its target lies beyond the loaded window.
