# The active source has shown no period when it falls behind. The standby, which has, is cut off 1.6 s later.
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
    - {between: [r2, r0], rtt: 16ms}
    - {between: [r3, r2], rtt: 12ms}
    - {between: [r4, r0], rtt: 2ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r3], guessed: true}
      - {name: spare, at: [r4], guessed: true, unstamped: true}
viewers:
  - {at: [r1], join: 2.729s}
faults:
  - {do: isolate, relays: [r2, r3], at: 6.488s, for: 21.443s}
  - {do: lag, sources: {name: spare}, at: 4.864s, for: 8.875s, by: 8.573s}
