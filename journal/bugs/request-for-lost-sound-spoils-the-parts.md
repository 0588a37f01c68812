# A request for lost sound spoils every player's parts

**Found by** a review of the design.

**How it showed.** After one request for sound that the channel lacks, with `delay=low`, the picture had parts of 2 s, and a listed segment's second part got 404.

**Cause.** That playlist copies the picture's segments and gives them the header of silence. The copies shared the place where parts are kept, and the first to ask cut the picture by its own header.

**Fix.** A segment's media is a value of its own, which never changes and has the header that it is read by. A request takes its copy of a segment under the lock, which also ends a data race on the count of fetches.

**Test.** `TestARequestForLostSoundLeavesThePicturesPartsAlone`.
