# Four edges try a restored source in turn, so some second copy flows for over 32 s after the last event. Then it stops.
mesh:
  links:
    - {between: [r1, r0], rtt: 4ms}
    - {between: [r2, r0], rtt: 4ms}
    - {between: [r3, r0], rtt: 4ms}
    - {between: [r4, r2], cost: 2, rtt: 16ms}
    - {between: [r4, r0], free: true, rtt: 8ms}
    - {between: [r1, r3], rtt: 8ms}
channels:
  - path: news/one
    sources:
      - {name: main, at: [r0], cost: 1}
      - {name: spare, at: [r4]}
viewers:
  - {at: [r3], join: 2.207s}
  - {at: [r0], join: 4.906s}
  - {at: [r2], join: 17.987s}
  - {at: [r4], join: 1m13.709s}
faults:
  - {do: truncate, sources: {name: spare}, at: 13.778s, finish: true}
  - {do: drop, sources: {name: spare}, at: 40.789s, for: 1.697s}
  - {do: drop, sources: {name: spare}, at: 47.304s, for: 2.039s}
  - {do: drop, sources: {name: spare}, at: 1m2.753s, for: 2.626s}
