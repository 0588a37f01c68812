# The best source slows at a starved edge, whose viewers have a short budget. The standby is asked
# at the last call, without waiting another pause to read the links.
mesh:
  links:
    - {between: [edge, l, a], rtt: 40ms}
    - {between: [edge, r, b], rtt: 40ms}
    - {between: [l, r], rtt: 40ms}
    - {between: [a, b], rtt: 40ms}
channels:
  - path: news/one
    tracks: [video, audio]
    frames: 50
    sources:
      - {name: main, at: [a], skew: 400ms, guessed: true, unstamped: true}
      - {name: spare, at: [b], cost: 10, guessed: true}
viewers:
  - {at: [edge], join: 1s, budget: 3s}
faults:
  - {do: starve, relays: [edge], at: 9.27s, for: 30.108s, speed: 13%}
  - {do: slow, sources: {name: main}, at: 14.5s, for: 12s}
