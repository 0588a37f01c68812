# A catalog that was half shown when its path failed is opened again.
mesh:
  links:
    - {between: [edge, near], cost: 100, rtt: 10ms}
    - {between: [near, far], rtt: 8ms}
    - {between: [far, a], cost: 100, rtt: 2ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], skew: 248ms, guessed: true}
viewers:
  - {at: [edge], join: 2.263s}
faults:
  - {do: drop, sources: {name: main}, at: 12.07s, for: 180ms}
  - {do: cut, links: [[far, near]], at: 12.323s, for: 3.638s}
