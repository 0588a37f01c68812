# An edge that keeps being paused can't wait to read a slow source's frames before it asks the standby.
mesh:
  links:
    - {between: [edge, l, a], rtt: 40ms}
    - {between: [edge, r, b], rtt: 40ms}
    - {between: [l, r], rtt: 40ms}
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
  - {do: starve, relays: [edge], at: 9.27s, for: 30.337s, speed: 13%}
  - {do: slow, sources: {name: main}, at: 14.619s, for: 12s}
