# The five-bus example, word for word.
follow example "The area's files"
follow example "The summary"
follow example "The schedule"
follow example "The outputs"
follow example "The payment"
