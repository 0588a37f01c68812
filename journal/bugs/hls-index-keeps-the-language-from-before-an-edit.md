# After an edit of the line-up, an HLS player that chooses English gets German

**Found by** an independent test of the operator's tools.

**How it showed.** Publish a pair with English and German. List them as `audio: {codec: aac, language: deu}` and `audio2: {codec: aac, language: eng}`, and keep one HLS player going at a relay. Then swap the two languages in the mesh file.
The tracks change at once, but 50 s later that relay's index still has the old labels. A new player gets German under `LANGUAGE="en"`, and English under `"de"`. No risk is raised, and a relay that had no player is right.
A mistyped language that is corrected stays in the index too. After a mistaken `role: description` is undone, the second language stays the default.

**Cause.** `table.track` (internal/session/hls) copies the entry to `channel.lineup` only when it starts a new track, and `track.rendition` puts that copy's language and role before the catalog's. It lasts while any player keeps the channel.

**Fix.** Each request for the index reads the line-up again.

**Test.** `TestTheIndexFollowsALanguageThatIsEditedInTheLineup` in `internal/session/hls`.
