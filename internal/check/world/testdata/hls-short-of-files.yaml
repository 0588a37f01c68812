about: >
  More come to a site than its relays have open files for, and two thirds of them play HLS.
duration: 56s
over_capacity: true
mesh:
  regions: {count: 1, relays: 2, inside: {rtt: 2ms}}
  public: true
  port: 100Mbit
  machine: {files: 400}
channels:
  - {name: tv, count: 8, stagger: true, sources: [{}, {cost: 100}]}
viewers:
  - {count: 1400, zipf: 0.8, hls: 67%, tuned: true, quic: 75%, join: 5s..35s}
