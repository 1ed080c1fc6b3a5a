# The checker took up to 25 minutes for one scenario (LAB-5)

- **Found by** a run of the full test suite.
- **How it showed.** The stage `scenario-moderated-stages` did not end. Its last line of output named late deliveries, which was first taken for the failure; the runner only prints that line unless `--require-split-delivery` is set.
- **Cause.** Each state event of the live load during a heal makes a frontier with a region of 10,000 events, so a slower heal has more of them. For each event of each sweep, the checker's ranked replay scanned all power levels of the region.
- **Fix.** A binary search in the lineage, and one list of ignored levels for each event and replay. No rule changed.
- **Test.** The checker's own tests. One kept record, with 786 resolutions, took about 270 s before and 89 s after, on a busy machine, with no violation in either run.
- **Cost.** None.
