# Redactions, seals and labels

## Problem

Whether an event is shown depends on the current state, so a merge can change it for any number of old events, in both directions.

## Evaluate when reading

Storing each event's visibility would need a rewrite for each seal and each demotion, and would have to be identical on every server in every arrival
order. The rules are instead evaluated when an event is rendered, and the only index is redactions by target. Rendered chunks record what they depended on (their
senders' bans, seals, redactions), so that the joins and topics of a heal do not empty the cache.

The one stored consequence is the list of *retractions*, for synthetic redactions. It belongs to one server, and a sync token holds an index in it.

## Choices

- **Void events are omitted, not served redacted.** Placeholders would let a sealed user keep filling the screen. Void state events are omitted from
  timelines too, since a display name can carry a message.
- **Power needs a join.** A ban leaves the user's level as it was, so the level alone would let a banned moderator go on redacting.
- **A redaction must precede both the departure and the demotion.** With either one enough, a demoted moderator could redact and then leave.
- **Power at the time is required too.** Otherwise a promotion would activate every redaction that a user had sent in advance.
- **An automatic seal waits for a catch-up.** An honest server answers the offer of a ban at once, while its backlog may take minutes on a slow link. The plain
  one-minute rule would void that backlog. A contact that ends in the middle of a backlog can still cause a wrong seal; an unban or a lift restores the messages.

## Ancestry

The label asks whether an event precedes a ban. A full causal past reads every concurrent event, which after a heal is a whole side, for each banned user. Most answers
lie within a few hundred rows of the ban, so a resumable scan of at most 8,192 rows goes first. This was reasoned, not measured.

## What the tests found

`ConvergenceTest` runs random bans, demotions, seals, redactions, partial exchanges and restarts on three servers.

- 27 of 1,500 seeds left a client with text that the history no longer had. A redaction that took effect, lost it before the client synced, and regained it was
  never sent, because only rendering the redaction marked it as suppressed. Rendering its target now does too. The same change made each seal's search independent of other seals.
  All 1,500 seeds then passed.
- 12 of 40 seeds left a client that had been removed and had joined again with a state key that resolution had since dropped. A window does not list removed keys,
  because the server does not know what such a client holds. The specification in `docs/spec/history.md` now says that a window's state replaces the client's, and the test
  client does that. A real client that merges instead keeps the stale key.

Reading the code found a third: pages for a kicked user skipped the events concurrent with the kick, which left a silent gap if the user joined again before catching up.

## Automatic seals for kicks and demotions

The first version sealed only after a ban, voided everything outside the seal's past, and was lifted by its author after an unban. Its trigger was a
timer: an event that ignores the ban, 60 s after the user's server had answered any offer. Extending that to demotions would have multiplied three faults.

- A server that answered "I lack it" counted as told. An honest one behind a slow backlog was sealed after a minute.
- A lift showed the whole evasion again, and a promotion did not work until the sealing server was reachable.
- A short contact started the timer, which ran on through the next split.

An honest server and a hostile one can behave alike for any finite time, so no rule both stops the second in bounded time and never touches the first.
Options that I reasoned about and did not build:

| Option | Why not |
|---|---|
| A view rule that voids whatever is concurrent with a demotion | Voids a whole side of a split |
| Seal by timer, and seal again with a wider past when the server at last cites the change | Honest messages return, but the attacker chooses the moment at which all its hidden messages do |
| Every server suspends a peer that delivers such events | Needs no power, but a colluding relay bypasses it, and it hides nothing |
| Any moderator's server may seal | Acts in the name of someone who decided nothing; the attacker refuses a few more connections |

Chosen: the receipt lists the server's tips. Holding them proves that a seal voids nothing honest, so the usual case has no timer. The timeouts that remain
count only time on an open connection. The seal names the ignored event and spares its descendants, so nothing has to be lifted.

In the simulator an attacker is sealed within 15 s if it confirms, 85 s if it is silent and 630 s if it lies (`BackdateAfterBanTest`; these are the bounds
of the test). The price is that a dishonest server has ten minutes or more, as it had before with a false backlog.

The redaction index kept only the first redaction of a sender, target, branch and power. A seal can now void the first and spare a later one, so the key has
the state frontier instead of the power.
