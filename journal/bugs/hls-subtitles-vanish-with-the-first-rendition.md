# HLS subtitles vanish while the first rendition is dead

**Found by** an independent test of the clients, as a lead.

**How it showed.** A feed has a ladder and teletext, and its first picture stops. Players go on with another rendition, but its subtitles are empty, and a new index may list none.

**Cause.** The publisher put subtitles only in the first picture. The segments that stood in for it had none.

**Fix.** Every picture carries them, and lists them in the catalog.

**Test.** `TestSubtitlesGoOnWhileTheFirstPictureIsDead`, in `internal/clients/grouping`.

**Cost.** Their text is sent once for each rendition.
