about: >
  Twice as many come to a site as its ports carry, and two thirds of them play HLS. The relays are not told the ports' rate.
duration: 44s
over_capacity: true
mesh:
  regions: {count: 1, relays: 2, inside: {rtt: 2ms}}
  public: true
  port: 24Mbit
channels:
  - {name: tv, count: 8, stagger: true, sources: [{}, {cost: 100}]}
viewers:
  - {count: 1400, zipf: 0.8, hls: 67%, tuned: true, quic: 75%, join: 5s..35s}
