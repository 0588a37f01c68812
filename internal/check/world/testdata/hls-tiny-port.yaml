about: >
  Twice as many come to a site as fit, two thirds on HLS. Its ports are slower than any rate that a relay believes.
duration: 36s
over_capacity: true
mesh:
  regions: {count: 1, relays: 2, inside: {rtt: 2ms}}
  public: true
  port: 3Mbit
channels:
  - {name: tv, count: 8, stagger: true, sources: [{}, {cost: 100}]}
viewers:
  - {count: 175, zipf: 0.8, hls: 67%, tuned: true, quic: 75%, join: 5s..35s}
