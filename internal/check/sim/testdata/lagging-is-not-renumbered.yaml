# A source far behind has lower numbers, and a long budget makes them fresh. It has not restarted.
mesh:
  links:
    - {between: [edge, a], cost: 100, rtt: 8ms}
    - {between: [edge, b], cost: 100, rtt: 8ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], skew: 214ms, guessed: true}
      - {name: spare, at: [b], cost: 1, guessed: true}
viewers:
  - {at: [edge], join: 17.622s, budget: 10s}
faults:
  - {do: lag, sources: {name: main}, at: 14.163s, for: 29.896s, then: jump, by: 9.504s}
  - {do: drop, sources: {name: spare}, at: 13.352s, for: 4.5s}
  - {do: drop, sources: {name: spare}, at: 21.922s, for: 1.03s}
  - {do: drop, sources: {name: spare}, at: 27.227s, for: 3.05s}
