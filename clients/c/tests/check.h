/* Assertions that print the library's error message. */
#ifndef CHECK_H
#define CHECK_H

#include <stdio.h>
#include <stdlib.h>

#include <loftlock.h>

#define CHECK(condition) \
    ((condition) ? (void)0 \
                 : (fprintf(stderr, "%s:%d: expected %s; last error: %s\n", __FILE__, __LINE__, #condition, loftlock_get_error_message()), abort()))
#define CHECK_OK(call) CHECK((call) == LOFTLOCK_OK)

#endif
