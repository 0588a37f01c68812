# Routing prefers a path that is far too slow. Its reports catch up for a moment, which is no reason to leave the path that works.
mesh:
  links:
    - {between: [r1, r0], rtt: 12ms}
    - {between: [r2, r1], cost: 100, rtt: 34ms}
    - {between: [r0, r2], rtt: 36ms}
channels:
  - path: news/one
    sources:
      - {name: main, at: [r1], skew: 464ms}
      - {name: spare, at: [r2], skew: 356ms}
viewers:
  - {at: [r2], join: 1.375s}
faults:
  - {do: cut, links: [[r0, r2]], at: 13.731s, for: 27.312s}
  - {do: slow, links: [[r1, r0]], at: 15.271s, rate: 10.24kbit}
  - {do: lag, sources: {name: spare}, at: 17.592s, by: 1.369s}
