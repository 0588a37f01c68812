# A group that the main source's feed damaged is delivered, though the standby has it whole

**Found by** a tester of the clients and connectors.

**How it showed.** A UDP receiver lost one datagram within a keyframe, and viewers got 50 spoilt pictures with nothing logged. So they did when a feed with two keyframes a group lost the second.

**Cause.** ffmpeg passes a damaged picture on by default, so no time or number was missing. And after 50 pictures x264's `frame_num` stands at 1, as it does after a keyframe, and a repeat was let pass.

**Fix.** The recipes give `-fflags +discardcorrupt`, and a `-max_packet_size` that holds any picture, since ffmpeg otherwise drops only the damaged 200 KiB of a large one. A repeated number is a loss, unless the stream has fields.

**Tests.** `TestTheRecipesPublishNoGroupThatLostADatagram`, `TestTheRecipesPublishNoGroupThatLostPartOfALargePicture` and `TestAReceiverDropsTheGroupsThatItsFeedDamaged` in `internal/clients/grouping`.

**Cost.** A pipeline that was copied from the old recipes has to be edited. ffmpeg cannot tell where a picture in MPEG-TS ends, so without `hitless mend` it also drops the one before a loss that begins exactly between two,
and the one before [a splice that resets the continuity counters unmarked](unmarked-splice-costs-a-picture.md).
A dropped picture that leaves no trace [can still pass](group-that-lost-pictures-is-published-as-whole.md) without that or `--frame-rate constant`.
