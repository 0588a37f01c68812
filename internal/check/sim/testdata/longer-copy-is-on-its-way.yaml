# The whole copy of a truncated group is arriving, over a slow link. It is worth the wait.
mesh:
  links:
    - {between: [r1, r0]}
    - {between: [r2, r1], rtt: 6ms}
    - {between: [r3, r0], cost: 2, rtt: 6ms}
    - {between: [r4, r2], free: true}
    - {between: [r6, r4], cost: 5}
    - {between: [r7, r6], rtt: 6ms}
    - {between: [r3, r4], rtt: 2ms}
    - {between: [r6, r2], cost: 5, rtt: 2ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r0], cost: 2, guessed: true, batch: 5, jitter: 35ms}
      - {name: third, at: [r7], cost: 2, skew: 64ms, guessed: true, batch: 2}
viewers:
  - {at: [r6], join: 742ms}
faults:
  - {do: slow, links: [[r6, r4]], at: 10.505s, for: 2.748s, rate: 25.6kbit}
  - {do: slow, links: [[r1, r2]], at: 10.864s, for: 14.596s, rate: 2.56kbit}
  - {do: truncate, sources: {name: third}, at: 11.25s, finish: true}
