# A source that has stopped is not counted on by a period that a starved ingress got wrong for another.
mesh:
  links:
    - {between: [r1, r0], rtt: 8ms, jitter: 2ms}
    - {between: [r2, r0], rtt: 22ms, jitter: 2ms}
    - {between: [r3, r2], cost: 2, jitter: 2ms}
channels:
  - path: news/one
    tracks: [video, audio]
    group: 500ms
    frames: 10
    sources:
      - {name: main, at: [r0], guessed: true, unstamped: true, batch: 5}
      - {name: spare, at: [r0], skew: 318ms, guessed: true, unstamped: true, jitter: 10ms}
viewers:
  - {at: [r0], join: 981ms}
  - {at: [r2], join: 10.114s}
faults:
  - {do: starve, relays: [r0], at: 14.027s, for: 18.215s, speed: 13%}
  - {do: exit, sources: {name: spare}, at: 14.251s, for: 4.962s}
