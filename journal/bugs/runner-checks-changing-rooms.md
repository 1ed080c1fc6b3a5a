# The runner checked rooms that were still receiving events

- **Found by** a run of camps that reach only their hub.
- **How it showed.** It reported `summary`, `history_order` and `unknown_event` for small rooms without a member at the hub.
- **Cause.** Relays join such rooms after the heal, but the runner took their members for separate groups. It did not await them, and checked its fourth read although they had changed during it.
- **Fix.** Before the read it awaits the groups that a relay of the largest site must join. A room that changes during the last read fails the run by name, and is not checked.
  It also awaits any room whose groups meet whichever relays or homes their servers select, such as a blocked pair within one site. Five real servers with such a pair, with and without NAT, passed.
- **Test.** `TopologyTest` covers the groups. The wait and the changed room have no test.
- **Cost.** Such a run takes longer.
