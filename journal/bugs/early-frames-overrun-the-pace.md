# Early frames overrun the pace, and delay a low-latency viewer

**Found by** `TestFramesWaitForAQuarterOfTheBufferAtMost`, which failed now and then: in 15 of 40 batches of five runs, on four busy cores.

**How it showed.** Just after a burst of whole groups, a viewer with a buffer of 100 ms was two frames behind, beside 300 viewers of stream delivery.

**Cause.** A runner starts its successor before it sends, so a turn books the port when it is taken. A turn of early frames booked nothing until its write.
If runners were held up in between, over a hundred turns were taken on one free moment. Their writes then held the port for up to 46 ms, and the most urgent turn waited that out.

**Fix.** Such a turn books the bytes that its track has gained since the subscription last had nothing left to send (`send/scheduler.go`). The write corrects that, as for any other.

**What failed.** Counting from the last turn left 1 failure in 40 batches. A turn that only ends a group is followed at once by one for the next group's frames.

**Test.** The same one, which then passed 750 times on those cores.

**Cost.** One atomic addition a frame. A turn that sends nothing now gives its booking back.

An independent reader saw that a turn with no write then gave those bytes back to the cores too, where they had never been booked. The two bookings are now kept apart. That showed in no run, and has no test.
