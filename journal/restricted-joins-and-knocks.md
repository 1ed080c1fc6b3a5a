# Restricted joins and knocks

## Problem

Element's wizard for a private space asks for room version 9 with the rule `restricted`, and failed on both. Each private room needed an invite for each person. The rule `knock` was accepted, but `/knock` did not exist.
In Matrix, a restricted join has two signatures, and a knocking server writes an event into a room that it is not in. Here an event has one signature, a server must hold the history that it cites, and released room versions are frozen.

## Restricted joins

A member's server checks the space and writes an ordinary invite. Merges, read rights and older servers then need nothing new, and a refused server gets the answer for an unknown room.

The joining server cannot know that a room is restricted. Asking first would add a round trip to every join, and asking only after a refusal costs up to 24 refused fetches. So it asks first if a hierarchy has described the room as restricted, and otherwise after the refusal.
Looking the room up in the user's spaces was rejected: that reads the state of every stored room for each join.

The first version asked only the servers in `via`. The browser test then got 403 in a split, because `via` named a server on the other side while a neighbor could have admitted the user. Connected servers are asked too.

A new member reads the hierarchy and joins a room at once, and those queries can overtake their join of the space. The hierarchy's answer is cached for a minute, so an invite to the space suffices for it. The join itself is repeated twice if the user's own server knows that it should succeed.

## Knocks

| Option | Result |
|---|---|
| Publish the knock as a kick with an extra property, shown as a knock | It has the right state key, so every read works. But a kick cancels a concurrent invite and join, so a heal could remove a user who had been accepted. Rejected |
| Show a separate state event as a member event everywhere | Two keys map to one. A knock that arrives after a concurrent invite would make clients take a member for a knocking user, and withhold room keys. Rejected |
| An ordinary message in a moderator's name | Every client shows it, but a stranger would choose that moderator's words. Rejected |
| A separate, signed state event that only `/members` and `/state` show as a member event | Chosen. It conflicts with nothing. It is pending while the user has no later or concurrent member event, so an invite or a kick answers it without a second write |

The cost is that a client which reads knocks only from `/sync` misses those of other servers.

The knocking server repeats one idempotent query. That single mechanism crosses a split, restores a lost event, and brings back a refusal, which no room link would deliver.
