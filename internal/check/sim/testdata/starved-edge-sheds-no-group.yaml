# An edge that is short of CPU reads late, which looks like a backlog. That is no reason to leave out the next group.
mesh:
  links:
    - {between: [r1, r0], rtt: 8ms, jitter: 2ms}
    - {between: [r2, r1], rtt: 6ms, jitter: 2ms}
    - {between: [r3, r2], cost: 5, rtt: 6ms, jitter: 2ms}
    - {between: [r4, r0], rtt: 6ms, jitter: 2ms}
    - {between: [r5, r2], rtt: 8ms, jitter: 2ms}
    - {between: [r6, r1], rtt: 8ms, jitter: 2ms}
    - {between: [r7, r0], jitter: 2ms}
    - {between: [r3, r5], rtt: 8ms, jitter: 2ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r2], jitter: 35ms}
      - {name: spare, at: [r5], batch: 10, jitter: 35ms}
      - {name: third, at: [r2], cost: 2, skew: 18ms, jitter: 35ms}
viewers:
  - {at: [r4], join: 749ms}
  - {at: [r6], join: 4.56s, budget: 3.5s}
faults:
  - {do: drop, sources: {name: main}, at: 12.081s, for: 1.882s}
  - {do: starve, relays: [r4], at: 12.937s, for: 27.013s, speed: 13%}
  - {do: starve, relays: [r0], at: 12.952s, for: 2.295s, speed: 13%}
