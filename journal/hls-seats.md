# Seats for HLS players
