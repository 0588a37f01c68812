# The best path to the channel's count is all but dead, and a stray count is punctual.
mesh:
  links:
    - {between: [r1, r0], rtt: 10ms}
    - {between: [r2, r0], rtt: 6ms}
    - {between: [r3, r2], rtt: 10ms}
    - {between: [r4, r3]}
    - {between: [r5, r0], rtt: 8ms}
    - {between: [r7, r4], free: true}
    - {between: [r2, r7], rtt: 10ms}
channels:
  - path: news/one
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r4], guessed: true}
      - {name: spare, at: [r1]}
viewers:
  - {at: [r5], join: 393ms}
  - {at: [r2], join: 19.171s}
faults:
  - {do: renumber, sources: {name: spare}, at: 14.197s, for: 28.336s}
  - {do: slow, links: [[r2, r7]], at: 14.326s, for: 9.22s, rate: 2.048kbit}
