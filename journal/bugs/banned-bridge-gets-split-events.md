# A bridge whose user was banned in a split got the other side's later messages

- **Found by** the tester of clients, on real servers.
- **How it showed.** A moderator banned a bridge's only user during a split. At the heal the bridge got what the other side had written since, with its files, although that user's `/event` got 404.
- **Cause.** `EventSelector` accepted each event whose own state had a joined user of the service, wherever the event was in the log.
- **Fix.** That join no longer counts if the user's last member event to arrive before the event is no join, and the sender did not know of it.
- **Test.** `ApplicationServiceTest.serviceGetsNoEventOfASplitThatArrivesAfterTheRemovalOfItsUser`.
- **Cost.** It caused [two losses](bridge-guesses-membership-at-arrival.md), of which one remains.
