# Priorities
