about: >
  The smallest site of real machines that an overload has held down: four edges of 8 cores all pause for 6 s.
  Promises are breached, so read how soon the viewers play again. Give each audience machines of its own.
duration: 100s
sample: 60s
clock_error: 50ms
over_capacity: true
mesh:
  regions: {count: 1, relays: 4, inside: {rtt: 2ms}}
  public: true
  egress: 750Mbit # what bench/burst gets through one of the test machines
  relays: [a, b]
  links:
    - {between: [a, r0-0], rtt: 80ms, cost: 10}
    - {between: [a, r0-1], rtt: 80ms, cost: 10}
    - {between: [b, r0-0], rtt: 80ms, cost: 10}
    - {between: [b, r0-1], rtt: 80ms, cost: 10}
channels:
  - name: aligned
    count: 20
    bitrate: 11kbit
    frames: 20
    sources: &sources [{at: [a]}, {at: [b], cost: 100, skew: -200ms..200ms}]
  - {name: staggered, count: 380, bitrate: 11kbit, frames: 20, stagger: true, sources: *sources}
viewers:
  - {name: hlsjs, count: 13200, hls: 100%, player: hls.js, tuned: true, <<: &all {at: [r0], fallback: [r0], zipf: 0.8, hot: 40%, join: 5s..35s}}
  - {name: shaka, count: 13200, hls: 100%, player: shaka, tuned: true, <<: *all}
  - {name: quic1, count: 13400, quic: 100%, <<: *all}
  - {name: quic2, count: 13400, quic: 100%, <<: *all}
  - {name: quic3, count: 13400, quic: 100%, <<: *all}
  - {name: tls, count: 13400, <<: *all}
faults:
  - {name: every edge pauses, do: pause, relays: [r0], at: 48s, for: 6s}
