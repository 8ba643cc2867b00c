"""Drives the `tidelog` program from outside, and writes down all that it says. It judges nothing."""
