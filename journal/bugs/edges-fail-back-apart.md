# A site's edges fail back 16 s apart (not reproduced)

**Found by** [the check of the promises from outside](../independent-check.md), once. Four viewers changed source four times in 12 s after an edge's crash. Nothing was skipped.

**Likely cause.** Each edge fails back by itself, and its hold doubles with each failure that it has seen. One that restarts has seen none. A viewer who moves between edges meanwhile gets each one's source.

**Tried.** In `bench/world`, a site of four edges had its main sources stall for 3 s, and two edges then crashed and restarted during the hold. The others failed back within 2 s of each other, and every promise held.
No fix was built. Edges would have to pass on their conclusions, which once let one edge's trouble move the whole mesh.
