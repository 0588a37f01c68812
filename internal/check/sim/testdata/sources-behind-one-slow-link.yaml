# Both sources are behind a link that can't carry one. They must not take turns.
mesh:
  links:
    - {between: [r1, r0], rtt: 16ms}
    - {between: [r2, r0], cost: 100, rtt: 8ms}
    - {between: [r3, r2], cost: 5}
    - {between: [r4, r1], rtt: 4ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 1s
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r0], cost: 2, guessed: true}
      - {name: spare, at: [r2], skew: 398ms, guessed: true, unstamped: true, jitter: 10ms}
viewers:
  - {at: [r0], join: 2.955s}
  - {at: [r3], join: 3.463s}
faults:
  - {do: slow, links: [[r2, r3]], at: 11.272s, rate: 18.432kbit}
