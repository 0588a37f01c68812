# An encoder's dropped frames cost whole groups

**Found by** imitating a public report, with a lone RTMP encoder on a tight uplink.

**How it showed.** The encoder left out the last 0.6 s of every second GOP, and what it sent decoded. Viewers lost all four of those groups: 8 s for 2.4 s.

**Cause.** With `--frame-rate auto`, a gap of two pictures at a steady rate counted as a loss, even with no other copy to be had.

**Fix.** That rule is gone. Only proof drops a group: the transport's counters, H.264's `frame_num`, the mark of `hitless mend`, or `--frame-rate constant`. A gap [puts the group in doubt](group-in-doubt-is-served-though-the-partner-has-it.md), so a partner's fuller copy is preferred.
A hole at a group's very end may leave no frame to mark, so the ingress also flags a group of even pictures that ends early, unless the next follows straight on.

**Tests.** `TestALoneEncodersDroppedFramesCostNoOthers` and `TestDroppedFramesComeFromThePartner` in `test/feeds`, and `TestPicturesThatAnEncoderDropsCostNoOthers` in `internal/clients/grouping`.

**Cost.** Behind an ffmpeg that lacks `hitless mend`, a lone source's loss of several pictures passes for whole unless `frame_num` shows it. That holds in the middle of a group too, and H.265 has no such count.
