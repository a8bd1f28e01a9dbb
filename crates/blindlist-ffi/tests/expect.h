// The assertion of the C tests.

#define EXPECT(condition)                                                                                  \
  do {                                                                                                     \
    if (!(condition)) {                                                                                    \
      fprintf(stderr, "line %d: expected %s; last error: %s\n", __LINE__, #condition,                      \
              blindlist_get_last_error());                                                                 \
      exit(1);                                                                                             \
    }                                                                                                      \
  } while (0)
