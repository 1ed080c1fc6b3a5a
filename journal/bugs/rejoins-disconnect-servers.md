# One user's rejoins made two honest servers refuse each other

- **Found by** the network tester.
- **How it showed.** A user left and rejoined a remote room twice a second. The servers refused each other for doubling times, in all rooms.
- **Cause.** The joining server paced only the join's own request, but the peer also counts the links, subscriptions and announcements that follow.
- **Fix.** A completed fetch spends five requests of that budget.
- **Test.** `UserShareTest.rejoinsOfOneUserMakeNoServerRefuseTheOther`.
- **Cost.** After seven quick rejoins of one room by a server, each further one waits for 5 s.
