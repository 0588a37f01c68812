# Shaka stops beside a neighbour whose name is within its relay's

**Found by** a check of what the code assumes of other programs.

**How it showed.** At 127.0.0.12, with a neighbour at 127.0.0.1, it stopped when its relay died. `b.edge.example.com` and `edge.example.com` are alike, and so are two ports of one host.

**Cause.** Shaka 5.3 bars every pathway whose host name is a substring of a URL that has failed, and then goes back to the default one.

**Fix.** It reads that default as a list with commas. So the steering tag lists each neighbour that could be barred wrongly, and then the relay. hls.js finds no pathway of that name, and starts with the first. Native players, and every index whose names can't be confused, get the plain tag.

**Rejected.** Another spelling of the neighbour: Shaka compares what `new URL` makes of it, which undoes any but a final dot, and that too for IPv4. Leaving the neighbour out, which stops hls.js as well.

**Cost.** Such a tag is outside the specification.

**Test.** `TestANeighbourWhoseNameIsWithinAnothersIsShakasLastResort`. Shaka then played 30 s of the next 30.
