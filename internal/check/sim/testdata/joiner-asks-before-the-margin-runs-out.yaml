# The standby's group is asked for while it is still fresh, with the margin for an unseen source.
mesh:
  links:
    - {between: [r1, r0], rtt: 10ms}
    - {between: [r2, r0], free: true}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r2], guessed: true}
      - {name: spare, at: [r1], skew: 431ms, guessed: true}
viewers:
  - {at: [r0], join: 14.891s, budget: 3.5s}
faults:
  - {do: slow, sources: {name: main}, at: 10.574s, for: 8.334s}
  - {do: slow, sources: {name: main}, at: 12.021s, for: 1.86s, then: jump}
