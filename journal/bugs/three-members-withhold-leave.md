# Three hostile members confirm and withhold a leave

From the recorded bugs. A metered server left a room in a split in which it reached only three hostile members. The honest ones never got its leave, also if it was not behind NAT.

**Cause.** Three receipts ended the offers, and hostile members can see to it that they are the ones who are connected.

**Fix.** After the three receipts, the offers that are outstanding stay, and one more random member is asked every 10 s, up to 16. That lasts a day. Its end is stored after the digest in the `HANDED_OVER_ROOMS` row, so a restart resumes it with newly chosen members.
At first it ended at a restart, after which a metered server that is not behind NAT dials nobody.
Waiting for all members across restarts would repeat the offers at each start for as long as one member is gone.

**Tests.** `WithheldLeaveTest`, with three and six hostile members, and with a restart.

**Cost.** Up to 16 more connections when a server's last user leaves a room, and probes of those members that are down. A restart within the day repeats them, unless all had confirmed.
