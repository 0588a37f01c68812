# A source that catches up for a moment must keep pace for 20 s anew before it is called live.
mesh:
  links:
    - {between: [r2, r0], rtt: 12ms}
    - {between: [r4, r2], cost: 5, rtt: 14ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r2], batch: 50}
      - {name: spare, at: [r0]}
viewers:
  - {at: [r4], join: 1.493s}
faults:
  - {do: lag, sources: {name: main}, at: 11.95s, by: 2.349s}
  - {do: lag, sources: {name: spare}, at: 11.95s, for: 2.393s, then: jump, by: 1.815s}
  - {do: lag, sources: {name: spare}, at: 16.35s, by: 1.988s}
