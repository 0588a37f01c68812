# The standby's group is whole at its ingress, so a path that takes a second over it is not the one to wait for.
mesh:
  links:
    - {between: [r1, r0], cost: 5, rtt: 6ms}
    - {between: [r2, r0], cost: 100, rtt: 8ms}
    - {between: [r3, r2], cost: 2, rtt: 6ms}
    - {between: [r4, r1], rtt: 2ms}
    - {between: [r5, r4], free: true, rtt: 6ms}
    - {between: [r2, r4], rtt: 4ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r2], skew: 342ms, guessed: true}
      - {name: spare, at: [r3], guessed: true}
viewers:
  - {at: [r5], join: 3.489s}
faults:
  - {do: stall, sources: {name: main, track: video}, at: 3.978s, for: 4.345s, then: jump}
  - {do: slow, links: [[r2, r0]], at: 2.703s, rate: 25.6kbit}
