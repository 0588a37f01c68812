# A link's padding jams a small port

**Found by** counting a site's packets by kind after its pause.

**How it showed.** For 5 s after the links returned they took twelve times their usual packets, a third of the port, just when the viewers needed it.

**Cause.** Each lane of a new link on a long path sends 2 MB of padding, in both directions. On a short path they did too: a lane's only round trips were those of its handshake, which had met the queue.

**Fix.** The control lane's least round trip decides, when the padding is due. Within a minute of any link's loss, that is 10 to 30 s later.

**Test.** `TestALinkThatReturnsPadsLaterAndOnlyIfItsPathIsLong`.

**Cost.** A lane that has carried nothing stays cold for that long, so a failover onto it then takes a few more round trips.

**What failed.** A fixed wait of 10 s. On real processes all links then padded together, and a site that had recovered jammed again, in three runs of three.
