# Layers in `reconcile`

## Problem

Every class of a link held the `RoomReplica`, and took from it the importer, the fetcher, the timer or the other links. So most
of the package was one dependency cycle, and a constructor did not show what a class could change. A stream could reach any
other stream of its room.

## Options

| Option | Result |
|---|---|
| An interface with all of `RoomReplica`'s methods | Not built: it would satisfy a cycle check and leave the same reach |
| `RoomLink` as a subclass of its state | Not built: callers would stay short, but a link is more than its state |
| Collaborators in constructors, and an interface for each upward report | Built. Ten classes took over existing jobs, and three interfaces remain: `InboundStream.Listener`, `Subscription.Listener` and `RoomReplica.Owner` |

The package grew from about 4,100 lines to 4,550, mostly in imports and constructors; `InboundStream`'s takes ten parameters.
`RoomReplica` fell from about 400 lines to 290, and `RoomLink` from 344 to 204. Calls still go both ways at run time: a listener may close the stream that calls it.

## Check

`./weft simulate --seed N --frames` printed the same 190,497 lines for seeds 1 to 40 before and after, apart from wall-clock times
and identity hashes.
