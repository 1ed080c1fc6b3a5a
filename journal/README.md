# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. Its figures and class names are those of its time. [The docs](../docs/README.md) describe the product as it is.
[`bugs/`](bugs) has a short note for each bug that needed more than a test, named after its symptom. What a note calls open may be fixed since: [the known issues](../docs/known-issues.md) have the current list.

## Heals and dissemination

- [baseline](baseline.md): The first working version: each origin pushes to every member, and each server pulls its own gap. **Superseded** by [spanning-tree](spanning-tree.md).
- [spanning-tree](spanning-tree.md): A ranked tree for each room in place of Plumtree, so that one copy of a gap crosses a link.
- [dissemination-comparison](dissemination-comparison.md): Three designs built and measured: the tree, origin-direct delivery and relays.
- [tree-repair](tree-repair.md): Repairing a room's tree after a cut, or when its edge across a cut is hostile.
- [direct-delivery](direct-delivery.md): Direct delivery between sites after a cut, in place of a permanent mesh.
- [unlabeled-hubs](unlabeled-hubs.md): Ranking a hub above its camps without site labels.
- [member-chains](member-chains.md): Converging when members reach each other only along a chain.
- [fetch-scheduler](fetch-scheduler.md): One scheduler for fetches outside the tree, which tried all links at once. **Partly superseded** by [gap-ranges](gap-ranges.md).
- [trials-under-attack](trials-under-attack.md): Limiting those trials on thin links beside hostile members. **Partly superseded** by [gap-ranges](gap-ranges.md).
- [gap-ranges](gap-ranges.md): Dividing a gap among several sources in disjoint ranges. **Partly superseded** by [range-scheduling](range-scheduling.md).
- [range-scheduling](range-scheduling.md): Keeping every link of a gap busy, and one copy for each site.
- [flow-control](flow-control.md): Credit for each stream in place of TCP's flow control alone.
- [live-messages-behind-a-gap](live-messages-behind-a-gap.md): Why a live message waits for the gap that it depends on.
- [advance-bans](advance-bans.md): A ban stops its target before the backlog has arrived.
- [read-rights](read-rights.md): What a peer may read while the state is still being resolved.
- [bundles](bundles.md): A heal through a file, for sites without a link.
- [outbox](outbox.md): One queue for each recipient of offers and invites, which costs nothing while it is absent. **Partly superseded** by [invites](invites.md).

## Connections and links

- [connection-planner](connection-planner.md): One planner, with budgets, for all dials.
- [reconnection](reconnection.md): Where the time between a heal and its first pack goes.
- [congestion](congestion.md): Timers that do not take slowness for failure.
- [contact-retries](contact-retries.md): Retries of further contacts must not fill the link.
- [late-sites](late-sites.md): Why some sites started a heal on fast links seconds after the others.
- [sole-contacts](sole-contacts.md): Healing through the only pair of servers that connects.
- [silent-sites](silent-sites.md): Noticing a cut on all connections to a site at once.
- [fewer-timers](fewer-timers.md): Removing 24 of the 115 timers of connections and trees.
- [relays](relays.md): Relays for servers behind NAT.
- [blocked-pairs](blocked-pairs.md): Relays for servers that have addresses but cannot reach each other.
- [link-scheduler](link-scheduler.md): Scheduling one link among the connections that share it.
- [full-links](full-links.md): Where the links of a large site go in a heal, the order of rooms on a link, and what trunks need.
- [needless-bytes](needless-bytes.md): Duplicates, early lazy links and saturated links in a heal, and the server log on a camp's uplink.
- [dial-and-fetch-deadlines](dial-and-fetch-deadlines.md): The reserved share of dials, and how long a queued room waits before a second fetch.
- [link-window](link-window.md): A camp's downlink beside its full uplink.
- [camp-uplinks](camp-uplinks.md): What else crossed a camp's uplink in a heal, and the rules that keep it off.
- [slow-links](slow-links.md): Filling a slow link at once, and dense packs.
- [text-model](text-model.md): A text model across the packs of a gap.
- [control-bytes](control-bytes.md): Batches and short IDs for control messages.
- [live-bytes](live-bytes.md): The bytes of a live event between sites.
- [pack-overhead](pack-overhead.md): What crosses into a returning site, and what a pack costs for each origin.
- [binary-texts](binary-texts.md): Encrypted content in binary, and small gaps in the live encoding.
- [trunks](trunks.md): Circuits over two shared connections between large sites, and why they need no grants.
- [late-on-full-links](late-on-full-links.md): Failovers that filled the link that had made their parents late.
- [field-faults](field-faults.md): An MTU black hole, a proxy that hides the round trip, and a restart without DNS.
- [tls](tls.md): The JDK's TLS with ACCP and X25519.
- [set-up-at-400-servers](set-up-at-400-servers.md): Starting and joining 400 servers over thin links.
- [set-up-at-1000-servers](set-up-at-1000-servers.md): Seeds, summaries, refusals of honest servers and scans among 1,000 servers.

## CPU and memory

- [cold-ingest](cold-ingest.md): Importing a gap in a cold JVM.
- [parallel-import](parallel-import.md): Importing on several cores, and keeping other work out of a heal. **Partly superseded** by [import-redesign](import-redesign.md).
- [import-redesign](import-redesign.md): Cutting the CPU time of a heal by a quarter.
- [removal-signatures](removal-signatures.md): Fewer signatures at kicks in large rooms, in place of storing unverified ones.
- [message-verdicts](message-verdicts.md): Reusing the verdict on a sender's messages across state events, and kicks in the import benchmark.
- [heal-cpu-by-cause](heal-cpu-by-cause.md): The CPU time of a crowded heal, by cause.
- [batching](batching.md): Batching live traffic by a poll interval.
- [live-cpu](live-cpu.md): The CPU time and latency of a live event.
- [live-event-cost](live-event-cost.md): That cost again, and a heal on a saturated machine.
- [live-batches](live-batches.md): Letting a live event wait once on its path, which saves two fifths of its CPU time.
- [room-updates](room-updates.md): The cost of updating the links of many rooms, and of large ones.
- [idle-cpu](idle-cpu.md): Halving the CPU time of an idle server.
- [capacity](capacity.md): The highest load of one server.
- [jvm-options](jvm-options.md): JVM options for start time and resident memory.
- [idle-cache-entries](idle-cache-entries.md): What filled the heap at peak load, and a common limit above which caches evict what is idle.
- [room-memory](room-memory.md): Common limits for what rooms keep in the heap.

## Permissions and moderation

- [signature-rule](signature-rule.md): One Ed25519 verification rule for all servers.
- [state-resolution](state-resolution.md): Matrix's state resolution at the speed of a catch-up. **Superseded for new rooms** by [registers](registers.md).
- [causal-resolution](causal-resolution.md): A resolution that undoes no uncontested change. **Superseded for new rooms** by [registers](registers.md).
- [revocation-replay](revocation-replay.md): The ranked replay, in which a ban cancels its target's concurrent changes. **Superseded for new rooms** by [registers](registers.md).
- [registers](registers.md): Each level, threshold and membership merges by itself.
- [room-version-3](room-version-3.md): The corrections of the registers' readings, and the enumeration that checked them.
- [client-levels](client-levels.md): Serving and accepting whole power levels although events store deltas.
- [released-resolvers](released-resolvers.md): Faster heals for rooms of the released versions, with unchanged results.
- [room-upgrades](room-upgrades.md): Room upgrades that work in a split. **Partly superseded** by [separate-replacements](separate-replacements.md).
- [separate-replacements](separate-replacements.md): Copying a room's state once, in place of reconciling two rooms.
- [view-rules](view-rules.md): Redactions, seals and labels are evaluated when reading.
- [invites](invites.md): Declines that fetch nothing, and invites that follow the merged state.
- [unprovable-removals](unprovable-removals.md): Leaving a room after a removal that nobody can prove.
- [epochs](epochs.md): **Not adopted.** A separate graph for state, with messages in epochs.
- [stolen-server](stolen-server.md): Hiding a thief's events, replacing a stolen creator's rooms, ending credentials, and the audit log.

## Storage, erasure and recovery

- [event-log](event-log.md): The event log, its indexes and the wire format.
- [stored-packs](stored-packs.md): Storing packs, so that serving a gap is a copy.
- [group-commit](group-commit.md): An overlay in the heap, and a second thread that commits.
- [log-damage](log-damage.md): A marker that shows when confirmed writes are gone.
- [disk-repair](disk-repair.md): A mirror and a rebuild from readable rows.
- [withheld-rows](withheld-rows.md): Locking credentials that a destroyed write may have replaced.
- [rooms-with-gaps](rooms-with-gaps.md): Serving a room whose events wait behind destroyed ones.
- [abandoned-moderation](abandoned-moderation.md): Why bans behind a final gap bind only one server.
- [room-recovery](room-recovery.md): Getting rooms back by a paged list, with proofs on request.
- [server-log](server-log.md): Encrypted copies of accounts and single-server rooms on other servers.
- [deletion-records](deletion-records.md): Remembering a deletion beyond any replica's absence.
- [log-completeness](log-completeness.md): One stored state for whether replicated rows may be missing.
- [outdated-replica-credentials](outdated-replica-credentials.md): Why an outdated replica can revive a password.
- [log-replicas](log-replicas.md): Where server logs go, and how they yield to a heal.
- [log-quotas](log-quotas.md): Copies of all uploads, and quotas that follow the disks.
- [table-declarations](table-declarations.md): Each table declares what a restore, a rebuild and a room's deletion do with it.
- [erasure](erasure.md): Destroying redacted content wherever it is stored. **Partly superseded** by [erasure-quarantine](erasure-quarantine.md).
- [erasure-quarantine](erasure-quarantine.md): A quarantine before an erasure, in place of evidence rules.
- [proof-pulls](proof-pulls.md): Servers without a member pull erasure proofs.
- [room-deletion](room-deletion.md): Deleting a server's copy of a room.
- [disk-space](disk-space.md): Purges in bounded space, and a forecast of the disk.
- [eviction](eviction.md): Moving old history to an archive.
- [retention](retention.md): Expiry by running time since arrival.

## Accounts and clients

- [deactivation](deactivation.md): A sweep writes a deactivated user's leaves; logins work on a full disk.
- [permanent-user-ids](permanent-user-ids.md): A user ID never changes its holder.
- [account-ids](account-ids.md): Separate rows for each holder of a user ID after a data loss, in place of an undo log.
- [recovery-states](recovery-states.md): What one recovery state for each scope still needs.
- [reissue-of-state](reissue-of-state.md): Why a rebuild still signs all state again.

- [replicated-erasure-decisions](replicated-erasure-decisions.md): Retention erasures and deferred deletions that outlast a data loss.
- [transaction-ids](transaction-ids.md): Transaction IDs on the send path.
- [transactions-after-restore](transactions-after-restore.md): Tags on other servers recognize a retry after a restore.
- [history-order](history-order.md): One order of history, indexed in blocks.
- [sync](sync.md): Tokens, state and shared pages of `/sync`. **Partly superseded** by [sync-tokens](sync-tokens.md).
- [sync-tokens](sync-tokens.md): Short tokens from numbered appends.
- [sync-after-rollback](sync-after-rollback.md): One rule for `/sync` after a restore or a wipe.
- [gap-delivery](gap-delivery.md): Delivering a gap to a client.
- [first-sync-after-a-gap](first-sync-after-a-gap.md): The first `/sync` after millions of events.
- [slow-disks](slow-disks.md): Confirmations go before uploads, heals and purges, and are synced in a ring.
- [full-disks](full-disks.md): A purge rewrites only dead files, so leaving frees a full disk.
- [large-histories](large-histories.md): A start, a backup and a search with 8 million events.
- [remote-waits](remote-waits.md): A dead server or a slow link refuses no other request.
- [unread-segments](unread-segments.md): No response waits for an unread count.
- [unread-counts-and-windows](unread-counts-and-windows.md): Exact unread counts from bitmaps.
- [change-feed](change-feed.md): Listeners outside the write batch, with durable cursors.
- [sliding-sync](sliding-sync.md): Sliding sync on the engine of `/sync`.
- [late-arrivals](late-arrivals.md): Recording what arrived late.
- [client-fairness](client-fairness.md): Fair shares of time and buffers for clients.
- [relations](relations.md): Indexing threads, edits and reactions.
- [search](search.md): A scan with Bloom filters in place of an index.
- [media](media.md): Files stay on their uploader's server until somebody opens them.
- [file-references](file-references.md): Which parts of an event cite a file.
- [read-receipts](read-receipts.md): Read receipts that stay true across a heal.
- [large-room-gaps](large-room-gaps.md): Why the count of readers in a large room includes skipped messages.
- [push](push.md): Push without work in the import.
- [application-services](application-services.md): Bridges read the room's log, and a restore repeats no SMS.
- [home-invites](home-invites.md): Keys, invites and joins between such camps, and what their users see.
- [homes](homes.md): Store and forward between camps that are never online together.
- [room-batches](room-batches.md): Small rooms through homes, in place of a dial for each peer.
- [encryption-across-splits](encryption-across-splits.md): Replicated keys, so that encryption works in a split.
- [keys-after-data-loss](keys-after-data-loss.md): Room keys and devices after a wipe or a rollback.
- [reports](reports.md): Status reports and user lists from all servers.
- [reported-redactions](reported-redactions.md): Hiding redacted texts on a server that has left.
- [bridge-periods](bridge-periods.md): Storing when a bridge had a joined user.
- [seen-messages](seen-messages.md): "Read by" for messages beyond a receipt.
- [addressees-and-logouts](addressees-and-logouts.md): Who gets the key of a waiting message, and logouts without a connection.
- [web-client](web-client.md): One store, and the server's order.
- [web-client-conversations](web-client-conversations.md): Showing other clients' edits, replies and reactions truthfully.
- [web-client-encryption](web-client-encryption.md): Olm and Megolm in several tabs over plain HTTP, and encrypted attachments.
- [urgent-messages](urgent-messages.md): Which messages count, who has acknowledged them, and how fast they cross a thin link.
- [restricted-joins-and-knocks](restricted-joins-and-knocks.md): Entering a room without a new room version.
- [abuse-reports](abuse-reports.md): Reports through the mailbox, ignored users, and ACLs as seals.
- [web-client-daily-work](web-client-daily-work.md): Reactions, alerts and badges.

## The lab and the build

- [lab-network](lab-network.md): Cutting and shaping the network without netem.
- [scenario-runner](scenario-runner.md): Measuring a heal without distorting it.
- [simulator](simulator.md): A deterministic simulator with a TCP model.
- [generated-networks](generated-networks.md): Judging heals by a floor, on generated networks.
- [hostile-servers](hostile-servers.md): Ten hostile behaviors that are strong enough to mean something.
- [checker](checker.md): An independent checker, written from the documents.
- [test-suite](test-suite.md): Running the tests on two cores.
- [loosened-tests](loosened-tests.md): The tests that 0.4.0 had loosened, and what became of each.
- [launcher-builds](launcher-builds.md): When and how `./weft` builds.
- [reconcile-layers](reconcile-layers.md): Layers in place of a dependency cycle.

## Reviews and measurements

- [promise-audit](promise-audit.md): The audits of the promises under faults.
- [specification-review](specification-review.md): The code against the Matrix specification and its libraries.
- [structure-review](structure-review.md): Repeated logic, dead code and stale documents.
- [operations](operations.md): systemd, ARM64, and following the manual as a newcomer.
- [real-clients](real-clients.md): What other people's clients found.
- [scale](scale.md): What broke with more servers and slower links.
- [many-machines](many-machines.md): What broke in release 0.4.0 with 50 to 1,000 real servers.
- [measurements-0.2](measurements-0.2.md): The figures from 0.1.0 to the start of 0.4.0. **Superseded** by [performance](../docs/performance.md).
- [measurements](measurements.md): The figures up to release 0.1.0. **Superseded** by [performance](../docs/performance.md).
- [cost-of-the-fixes](cost-of-the-fixes.md): What the correctness fixes of 0.3.0 cost together.
- [where-a-heal-takes-time](where-a-heal-takes-time.md): The phases and waits of a heal of 150 servers on one machine, beside its limit.
- [full-size-0.5](full-size-0.5.md): Where the time of a heal goes with 400 real servers of release 0.5.0, on fast links and on field links.
- [full-size-0.6](full-size-0.6.md): The same for release 0.6.0, and for 1,000 servers.
- [cost-of-release-0.5](cost-of-release-0.5.md): The heal times after the fixes of 0.5.0.
- [reproduction-scripts](reproduction-scripts.md): The reported bugs' scripts, and the tests that replace outdated ones.
- [failed-seeds](failed-seeds.md): Simulator seeds that failed, and their causes.
- [recorded-bugs](recorded-bugs.md): The bugs that remained after 0.2.0. **Superseded** by [known-issues](../docs/known-issues.md).
- [open-faults-of-the-redesigns](open-faults-of-the-redesigns.md): Faults found in the disk repair, the server log and room upgrades.
- [unavoidable-limits](unavoidable-limits.md): Why no fix can remove each of the limits.
