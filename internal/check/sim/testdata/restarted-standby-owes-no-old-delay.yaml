# A standby's path was held up before it restarted. That delay must not make it rest after its next hedge.
mesh:
  links:
    - {between: [r2, r1], cost: 100, rtt: 24ms}
    - {between: [r3, r2], rtt: 20ms}
channels:
  - path: news/one
    frames: 4
    sources:
      - {name: main, at: [r3], batch: 4}
      - {name: spare, at: [r1], skew: 452ms}
viewers:
  - {at: [r2], join: 959ms}
faults:
  - {do: lag, sources: {name: main}, at: 11.644s, by: 2.659s}
  - {do: isolate, relays: [r2], at: 11.644s, for: 876ms}
  - {do: exit, sources: {name: spare}, at: 12.209s, for: 311ms}
