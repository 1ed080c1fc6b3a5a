# A new server sent the directory back to its seeds

- **Found by** a count of the frames in [joins on a congested link](joins-wait-on-congested-link.md).
- **How it showed.** Behind 32 kbit/s, a new server that fetched 59 descriptors sent 180 to its three seeds. With 40 such servers that filled their uplink.
- **Cause.** A server forwards up to 8 new records at once, and takes more for a sign that it is catching up. A transfer had been cut into messages of 8, which a slow link delivers one at a time.
- **Fix.** The limit derives from the size of those messages, and is one less.
- **Test.** `DirectoryGossipTest.newServerDoesNotSendTheDirectoryBackOverASlowLink`.
- **Cost.** Exactly 8 new records now spread by digest. The last, shorter message of a transfer is still forwarded.
