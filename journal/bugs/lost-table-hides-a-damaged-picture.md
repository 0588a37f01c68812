# A lost programme table hides a damaged picture

**Found by** an independent test of the clients.

**How it showed.** Send ffmpeg's MPEG-TS to `hitless publish --input udp://...` in datagrams of seven packets, and lose two of them, about 0.1 s apart:

1. one that has a PAT and no video;
2. the one that has the end of the last picture before the next PAT.

The group is delivered as whole, with up to 28 of its 50 pictures damaged (P1). That is so for H.264 and H.265, with RTP headers, with `--frame-rate constant`, and through `hitless mend` and the manual's recipes.
If only the second is lost, the group is dropped, as it should be.

**Cause.** A jump in the PAT's counter just before one in the pictures' is taken for [a splice](unmarked-splice-costs-a-picture.md), and the picture in hand for whole: `tableJumped` in `demux.go` and `mend.go`, in `internal/format/mpegts`.
But that counter jumps at the table after the lost one. `Demuxer.Lost` leaves the loss of a datagram or two to the counters, so RTP's word doesn't overrule the guess.

**Fix.** One type, `continuity`, now judges losses for the demuxer and for `hitless mend`. It takes a jump for a splice only if both counters begin again at 0, no more pictures precede the table than preceded the last four, tables are at least three pictures apart, and nothing else has shown a loss.

**Test.** `TestALostTableDoesNotHideTheLossOfAPicturesEnd` and `TestALostTableIsNotTakenForASpliceOnBareUDP` in `internal/clients/transmux`.

**Cost.** A splice between counters that don't begin at 0 now costs its group if the picture before it fills its last packet, as one in 184 does.

**Tried, and left.** Counting the packets between tables as well dropped real splices, where a segment's last sound comes after its last table.
