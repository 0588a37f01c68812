about: >
  A site of two relays at 3 Mbit/s. One crashes as a group ends, and the other pauses once the load has evened out.
  It needs eight idle cores.
duration: 76s
sample: 4s
metrics: [hitless_viewers, hitless_spare_sessions]
mesh:
  public: true
  relays: [a, b, left, right]
  links:
    - {between: [left, right], rtt: 2ms}
    - {between: [a, left], rtt: 80ms}
    - {between: [a, right], rtt: 80ms}
    - {between: [b, left], rtt: 80ms}
    - {between: [b, right], rtt: 80ms}
channels:
  - {name: tv, count: 4, bitrate: 3Mbit, sources: [{at: [a]}, {at: [b], cost: 100}]}
viewers:
  - {count: 1200, at: [left, right], hot: 40%, quic: 20%, join: 3s..13s}
faults:
  - {name: crash, do: kill, relays: [left], at: 20s, position: 95%, for: 5s}
  - {name: pause, do: pause, relays: [right], at: 64s, position: 95%}
