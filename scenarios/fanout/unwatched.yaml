about: >
  Most viewers are the first on their channel, 80 ms from its sources. The ingress
  already holds a whole group, so each should start within a few round trips.
duration: 30s
mesh:
  relays: [in-a, in-b, edge]
  links:
    - {between: [edge, in-a], rtt: 80ms}
    - {between: [edge, in-b], rtt: 80ms}
channels:
  - {name: tv, count: 100, bitrate: 100kbit, sources: [{at: [in-a]}, {at: [in-b], cost: 100, skew: -200ms..200ms}]}
viewers:
  - {name: first, count: 100, at: [edge], join: 8s..22s}
