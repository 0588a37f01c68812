# A late recorder's copy replaces a listed segment

**Found by** [the recorded check](../recorded-check.md), in seed 98102.

**How it showed.** Two recorders shared a folder, at edges that played different sources. One was paused for 6 s, and then saved a group that the other had listed. Both playlists changed that segment's URL to the new copy, which RFC 8216 section 6.2.1 forbids.

**Cause.** Of a group's copies, the one whose name sorted first was listed.

**Fix.** The one that was saved first is, by the store's own clock.

**Test.** `TestALateCopyReplacesNoListedSegment`, in `internal/clients/record`.

**Later.** A real copy still replaced a slate's, and a whole one a shorter one, at any time. A recorder that restarted saved its last group again, which made that copy the later. Now only copies saved within 1 s of the first compete, a group is listed 2 s after it was saved, and none is written over. See `TestOnlyACopyThatComesBeforeAnyIsListedCanBePreferred`.

**A slow upload.** A store may date an object by when its upload began, so a copy whose upload took seconds replaced one that was listed meanwhile. A recorder now keeps the choice of its last reading of a folder (`TestASlowUploadReplacesNoListedCopy`).

**What is left.** One that restarts, or had not read that folder, lists the slow copy (`TestASlowUploadReplacesNoCopyThatWasListedBeforeARestart`, marked). A claim on each number would close that, but doubles the writes, and a recorder that dies after its claim loses the group for both. An upload can't be called back once its body is in the socket.
