"""A check takes a history, and yields a sentence for each breach of its promise."""

CHECKS = {}


def check(promise):
    def register(function):
        CHECKS[function.__name__] = (promise, function)
        return function

    return register
