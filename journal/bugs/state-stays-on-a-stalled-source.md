# State stays on a stalled source's old value

**Found by** an independent test of the core.

**How it showed.** The video failed over, and the score stayed at the stalled source's. It took a resting track of events from that source, or a viewer of its video who had left.

**Cause.** The last supplier of any watched track was stored, and passed for a working source.

**Fix.** The lead is computed at each step, from the video that flows or else from the ingresses' reports. See [the design](../events-follow-the-lead.md).

**Test.** `TestStateLeavesASourceThatHasStalled` in `core`.

**Cost.** None known.
