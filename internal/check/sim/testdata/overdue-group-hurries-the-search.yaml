# Both standbys are behind slow links too. The search starts without waiting for the second to fail.
mesh:
  links:
    - {between: [r1, r0], cost: 100}
    - {between: [r2, r1], cost: 100, rtt: 6ms}
    - {between: [r3, r0], cost: 5, rtt: 14ms}
    - {between: [r4, r2]}
    - {between: [r5, r0], cost: 5, rtt: 8ms}
    - {between: [r4, r3], cost: 2, rtt: 8ms}
    - {between: [r1, r5], rtt: 6ms}
    - {between: [r3, r2], rtt: 16ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r4], guessed: true}
      - {name: third, at: [r2], guessed: true, batch: 10}
viewers:
  - {at: [r3], join: 11.252s}
faults:
  - {do: slow, links: [[r5, r0]], at: 13.619s, rate: 18.432kbit}
  - {do: slow, links: [[r3, r4]], at: 16.277s, rate: 1.024kbit}
  - {do: slow, links: [[r3, r2]], at: 16.259s, for: 6.487s, rate: 18.432kbit}
