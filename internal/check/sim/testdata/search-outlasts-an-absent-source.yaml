# The search for other paths finds none while the standby is away, and must go on.
mesh:
  links:
    - {between: [r1, r0], rtt: 12ms}
    - {between: [r3, r1], rtt: 6ms}
    - {between: [r4, r0], free: true, rtt: 8ms}
    - {between: [r5, r3], free: true, rtt: 10ms}
    - {between: [r4, r5], rtt: 4ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 20.48kbit
    group: 1s
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r4], guessed: true, batch: 5}
      - {name: spare, at: [r4], skew: 93ms, guessed: true, unstamped: true, jitter: 35ms}
viewers:
  - {at: [r1], join: 2.656s}
faults:
  - {do: stall, sources: {name: main}, at: 13.933s, then: jump}
  - {do: slow, links: [[r5, r3]], at: 13.933s, for: 19.43s, rate: 1.024kbit}
  - {do: exit, sources: {name: spare}, at: 14.077s, for: 1.152s}
