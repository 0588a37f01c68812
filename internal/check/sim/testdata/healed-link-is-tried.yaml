# A joiner's only path is too slow for any group. Another heals long after the first search
# for one.
mesh:
  links:
    - {between: [r2, r1], cost: 5, rtt: 8ms}
    - {between: [r3, r1], rtt: 10ms}
    - {between: [r5, r3], rtt: 4ms}
    - {between: [r7, r2], rtt: 4ms}
    - {between: [r5, r7], cost: 2, rtt: 8ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r1], cost: 2, skew: 253ms, guessed: true, batch: 10}
      - {name: spare, at: [r3], cost: 1, skew: 45ms, guessed: true, jitter: 10ms}
viewers:
  - {at: [r3], join: 28.977s}
faults:
  - {do: slow, links: [[r1, r3]], at: 10.745s, rate: 2.56kbit}
  - {do: cut, links: [[r5, r3]], at: 15.263s, for: 28.867s}
  - {do: stall, sources: {name: spare, track: video}, at: 15.522s, then: jump}
