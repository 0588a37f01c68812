# A starved edge reads each batch late, but the link is idle between them. Then the source slows.
mesh:
  links:
    - {between: [r1, r0], jitter: 10ms}
    - {between: [r2, r1], rtt: 2ms, jitter: 10ms}
    - {between: [r3, r2], rtt: 6ms, jitter: 10ms}
    - {between: [r4, r1], rtt: 8ms}
    - {between: [r5, r2], rtt: 12ms, jitter: 10ms}
    - {between: [r6, r2], rtt: 6ms, jitter: 10ms}
    - {between: [r7, r3], rtt: 2ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r7], batch: 5, jitter: 35ms}
      - {name: spare, at: [r0], skew: 212ms, guessed: true}
      - {name: third, at: [r1], guessed: true, batch: 50}
viewers:
  - {at: [r4], join: 738ms}
faults:
  - {do: starve, relays: [r1], at: 7.489s, for: 659ms, speed: 13%}
  - {do: starve, relays: [r4], at: 7.5s, for: 6.029s, speed: 13%}
  - {do: slow, sources: {name: third}, at: 13.489s, for: 4.435s}
