# A detour sends frames so slowly that even its first report is stuck behind them.
mesh:
  links:
    - {between: [r1, r0], cost: 5, rtt: 2ms}
    - {between: [r2, r0], rtt: 4ms}
    - {between: [r3, r1], rtt: 6ms}
    - {between: [r4, r0], cost: 100, rtt: 4ms}
    - {between: [r5, r2], rtt: 14ms}
    - {between: [r3, r5], cost: 5, rtt: 14ms}
    - {between: [r4, r1], rtt: 14ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r5], guessed: true}
      - {name: spare, at: [r5], guessed: true}
viewers:
  - {at: [r3], join: 543ms}
  - {at: [r1], join: 24.606s, budget: 10s}
faults:
  - {do: slow, links: [[r1, r0]], at: 13.954s, rate: 46.08kbit}
  - {do: slow, links: [[r1, r3]], at: 14.187s, rate: 2.56kbit}
