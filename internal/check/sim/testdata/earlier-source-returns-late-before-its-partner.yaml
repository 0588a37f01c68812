# The earlier source comes back late and passes for punctual, until the other's numbers show its lag. Its lead is then unknown again.
mesh:
  links:
    - {between: [r1, r0], rtt: 4ms}
    - {between: [r2, r0]}
    - {between: [r3, r1], rtt: 10ms, jitter: 2ms}
    - {between: [r4, r2], rtt: 4ms}
    - {between: [r5, r3], rtt: 12ms, jitter: 2ms}
    - {between: [r1, r2], rtt: 14ms}
channels:
  - path: news/one
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r3], skew: 201ms}
      - {name: spare, at: [r1], url: true, unstamped: true}
viewers:
  - {at: [r0], join: 15ms}
  - {at: [r5], join: 21.241s, leave: 22.76s, budget: 10s}
faults:
  - {do: drain, relays: [r1], at: 11.805s, for: 26.962s}
  - {do: reprice, links: [[r2, r1]], at: 12.791s, for: 3.219s}
  - {do: slow, links: [[r2, r0]], at: 12.815s, for: 2.259s, by: 371ms}
  - {do: lag, sources: {name: spare}, at: 15.288s, by: 4.204s}
  - {do: power-off, relays: [r3], at: 16.898s, for: 934ms}
