# A path has a group of a count that its source has left again. A request for the channel's own count must not go on from that.
mesh:
  links:
    - {between: [r1, r0], rtt: 12ms}
    - {between: [r3, r1], rtt: 8ms}
    - {between: [r4, r3], rtt: 4ms}
    - {between: [r5, r3], free: true, rtt: 10ms}
    - {between: [r4, r5], cost: 2, rtt: 2ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r4], guessed: true, stamped: true, batch: 10}
      - {name: spare, at: [r0], guessed: true, stamped: true}
viewers:
  - {at: [r5], join: 134ms}
faults:
  - {do: drop, sources: {name: spare}, at: 20.387s, for: 3.648s}
  - {do: renumber, sources: {name: main}, at: 19.774s, for: 1.479s, offset: 15000000}
