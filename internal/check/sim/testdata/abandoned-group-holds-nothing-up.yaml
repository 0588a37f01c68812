# The group that a restart cut short will never come. A long budget must not wait for it.
mesh:
  links:
    - {between: [edge, mid, a], rtt: 6ms}
channels:
  - path: news/one
    frames: 20
    sources:
      - {name: main, at: [a], guessed: true}
viewers:
  - {at: [edge], join: 3.517s, budget: 10s}
faults:
  - {do: renumber, sources: {name: main}, at: 10.786s, for: 1.926s}
