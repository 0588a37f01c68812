# A publisher exited if it started while its encoder was skipping pictures

**Found by** a review of the known bugs.

**How it showed.** It blamed the keyframe interval, which was right.

**Cause.** An encoder that counts only the pictures that it encodes has its keyframes further apart meanwhile.

**Fix.** If pictures are missing from what it has searched, it warns and searches on.

**Tried.** Exiting all the same if the keyframes are evenly spaced. They were by chance in 3 of 16 stories.

**Tests.** `TestAPublisherThatStartsWhileItsEncoderSkipsPicturesWaits`, seeded, in `test/feeds`.

**Cost.** A wrong interval in a feed with gaps is only logged, once a minute.
