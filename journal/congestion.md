# Sending no more when the network is slow
