# Overload at a site of real machines

**The question.** On one machine a site of 1,500 viewers now climbs out of an overload, behind a queue whose depth was chosen.
Does a site of 100,000 do so too, where the queue is a real one and 25,000 viewers dial each edge, and how long does it take?
One machine can't hold that many viewers, or make a real port short of packets.

**The site.** `scenarios/scale/site-pause.yaml`, the smallest that is known to collapse: four edges of 8 cores, two ingress relays 80 ms away, and twelve machines of 6 cores for the viewers.
