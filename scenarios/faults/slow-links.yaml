about: >
  Both links between two sites fall to 3 Mbit/s while a link elsewhere flaps. A dearer path, through the third site, is free.
duration: 45s
mesh:
  regions: {count: 3, relays: 4, inside: {rtt: 2ms}, between: {rtt: 40ms}}
channels:
  - {name: tv, count: 60, bitrate: 300kbit, stagger: true, sources: [{at: [r0-2]}, {at: [r0-3], cost: 100, skew: -200ms..200ms}]}
  - {name: al, count: 40, bitrate: 300kbit, sources: [{at: [r0-3]}, {at: [r2-3], cost: 100, skew: -200ms..200ms}]}
viewers:
  - {count: 400, at: [r1-2, r1-3], fallback: [r1-2, r1-3], join: 2s..6s}
faults:
  - {name: slow links, do: slow, rate: 3Mbit, links: [[r0-0, r1-0], [r0-1, r1-1]], at: 15s, for: 20s}
  - {name: flap, do: cut, links: [[r0-0, r2-0]], at: 13s, for: 2s, every: 5s, until: 34s}
