# Groups of a life that counted differently must not keep a failback's trial going for ever.
mesh:
  links:
    - {between: [edge, a], rtt: 4ms}
channels:
  - path: news/one
    group: 500ms
    frames: 10
    sources:
      - {name: main, at: [a], cost: 1, skew: 160ms, guessed: true}
      - {name: spare, at: [a], cost: 2, skew: 315ms, guessed: true, batch: 5}
viewers:
  - {at: [edge], join: 11.555s, budget: 10s, expect: main spare main}
faults:
  - {do: renumber, sources: {name: main}, at: 13.201s, for: 1.87s, offset: 10000000}
